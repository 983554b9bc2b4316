// The plots and the table of recent blocks.

import { renderChart } from "./chart.js";
import { createBadge, createCode, createHeading, createSearchLink, createTable, getElement, setChildren } from "./elements.js";
import { abbreviateHash, formatDuration, formatNumber, formatProposer, formatTime } from "./format.js";

const LISTED_BLOCK_COUNT = 8;
// The block of a leaderless round is 1 ms after its parent, so one block is too short a window.
const RATE_WINDOW_BLOCK_COUNT = 3;
// On a touch screen, :hover remains after a tap.
const SELECTED_LINK_SELECTOR = matchMedia("(hover: hover)").matches ? "a:hover, a:focus-visible" : "a:focus-visible";

let listedBlocks = [];

/** Returns transactions per second between the first and the last of consecutive blocks. */
export function computeRate(blocks) {
  const transactionCount = blocks.slice(1).reduce((sum, block) => sum + block.transaction_count, 0);
  return (1000 * transactionCount) / (blocks.at(-1).time_ms - blocks[0].time_ms);
}

export function renderCharts(blocks) {
  const rates = blocks.map((_, index) => computeRate(blocks.slice(Math.max(index - RATE_WINDOW_BLOCK_COUNT, 0), index + 1)));
  renderChart("throughput", "Throughput", blocks, formatNumber, [
    { label: "committed transactions per second", color: "accent", values: rates, hasArea: true },
  ]);
  renderChart("latency", "Latency at this node", blocks, formatDuration, [
    { label: "receipt p99", color: "purple", values: blocks.map((block) => block.receipt_p99_ms) },
    { label: "receipt median", color: "accent", values: blocks.map((block) => block.receipt_p50_ms) },
    { label: "block commit", color: "teal", values: blocks.map((block) => block.commit_ms) },
  ]);
}

function describeVersion({ protocol_version: version, next_protocol_version: nextVersion }) {
  return version === nextVersion ? version : createBadge(`${version} → ${nextVersion}`, "good");
}

export function renderBlocks(blocks) {
  // A link must not move while the user is about to follow it.
  const isPaused = getElement("blocks").querySelector(SELECTED_LINK_SELECTOR) !== null;
  if (!isPaused) listedBlocks = blocks.slice(-LISTED_BLOCK_COUNT).reverse();
  setChildren("blocks", createHeading("Latest blocks", isPaused && createBadge("paused while a link is selected", "warning")), createTable(listedBlocks, [
    ["Height", (block) => createSearchLink(block.height, formatNumber(block.height))],
    ["Time", (block) => formatTime(block.time_ms)],
    ["Hash", (block) => createCode(abbreviateHash(block.hash))],
    ["Proposer", formatProposer],
    ["Transactions", (block) => formatNumber(block.transaction_count), "numeric"],
    ["Round", (block) => (block.round > 0 ? createBadge(block.round, "warning") : 0), "numeric"],
    ["Signatures", (block) => block.signature_count, "numeric"],
    ["Commit", (block) => (block.commit_ms ? formatDuration(block.commit_ms) : "–"), "numeric"],
    ["Version", describeVersion, "numeric"],
  ]));
}
