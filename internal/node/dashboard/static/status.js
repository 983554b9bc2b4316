// The header, the notices that say why the node is not voting, and the key figures.

import { computeRate } from "./blocks.js";
import { createElement, createFieldList, createHeading, createNote, getElement, setChildren } from "./elements.js";
import { escapeInvisible, formatCode, formatCount, formatDuration, formatNumber, formatPercent } from "./format.js";

const MAX_CLOCK_SKEW_MS = 1000;
const MAX_LISTED_OPERATORS = 10;
const AVERAGED_BLOCK_COUNT = 10;

const MODES = {
  voting: { color: "good" },
  following: { color: "good" },
  starting: { color: "warning", advice: "If this lasts, check that the peers are running and reachable." },
  catching_up: { color: "warning", advice: "The node resumes by itself once it is current." },
  fenced: { color: "warning", advice: "The node votes again by itself once the network commits that height." },
  draining: { color: "warning", advice: "This page reconnects when the node is back." },
  duplicate_key: { color: "critical", advice: "Stop the other process that uses this key, then restart this node." },
  diverged: { color: "critical", advice: "Save the report below, install a correct release and run “nerova repair”." },
  unsupported_version: { color: "critical", advice: "Install a release that supports the active version. It continues from the same data." },
};

export function renderMode(text, color) {
  getElement("mode").className = `badge ${color}`;
  setChildren("mode", text);
  document.title = `Nerova: ${text}`;
}

export function renderStatus(overview, blocks) {
  const { node, upgrade, storage, liveness } = overview;
  const self = overview.validators.find((validator) => validator.is_self);
  const { color, advice } = MODES[node.mode] ?? { color: "warning" };
  const isStalled = color === "good" && !node.is_ready;
  const stopText = upgrade.scheduled_height > 0 && !upgrade.is_supported && `stops after height ${formatNumber(upgrade.scheduled_height)}`;
  const fault = color === "good" && (isStalled ? "no recent block" : stopText || (storage?.is_refusing_payments && "refusing payments"));
  renderMode(fault || formatCode(node.mode), fault ? "critical" : color);
  setChildren("network-name", escapeInvisible(overview.parameters.network_name));
  setChildren("node-name", `${self ? `Validator ${self.index} of ${self.operator}` : "Follower"} · release ${node.release}`);
  setChildren("genesis", `This is one node’s view, not verified by the browser. Times are UTC. Genesis ${overview.genesis}`);
  setChildren("notices",
    color !== "good" && createNotice(color, `This node is not ${self ? "voting" : "following"}: ${node.reason}`, node.progress, advice),
    isStalled && createNotice("critical", `This node is not committing blocks, and refuses transactions (round ${node.round})`,
      node.mode === "voting" && node.reason && `Reason: ${node.reason}.`,
      "Check which validators are offline, and this node’s own connectivity."),
    stopText && createNotice("critical", `This node ${stopText}: it lacks the scheduled rules of protocol version ${upgrade.version}`,
      "Install a release that supports them before that height."),
    storage?.warnings && createNotice(storage.is_refusing_payments ? "critical" : "warning",
      storage.is_refusing_payments ? "This node refuses new payments" : "Storage needs attention", ...storage.warnings),
    liveness?.critical_operators?.length > 0 && createQuorumNotice(liveness),
    Math.abs(node.clock_skew_ms) > MAX_CLOCK_SKEW_MS && createNotice("warning",
      `The clock is ${formatDuration(Math.abs(node.clock_skew_ms))} ${node.clock_skew_ms > 0 ? "ahead of" : "behind"} the peers’ median`),
    overview.blocks_error && createNotice("critical", `Recent blocks cannot be read: ${overview.blocks_error}`));
  renderFigures(overview, blocks);
  getElement("storage").hidden = !storage;
  setChildren("storage", createHeading("Storage"), createFieldList((storage?.fields ?? []).map(({ name, value }) => [name, value])));
}

function createQuorumNotice({ spare_power: sparePower, critical_operators: operators }) {
  const names = operators.slice(0, MAX_LISTED_OPERATORS).map(({ operator }) => operator).join(", ");
  const omittedCount = operators.length - MAX_LISTED_OPERATORS;
  return createNotice("warning", "The failure of one more operator can halt the network",
    `The spare power is ${formatNumber(sparePower)}. Each of these operators has more: ${names}${omittedCount > 0 ? ` and ${omittedCount} more` : ""}.`);
}

function createNotice(color, title, ...lines) {
  return createElement("div", { class: `notice ${color}` },
    createElement("strong", {}, title), lines.filter(Boolean).map((line) => createElement("p", {}, line)));
}

function createFigure(label, value, detail, color = "") {
  return createElement("div", { class: "panel" }, createNote(label), createElement("strong", { class: color }, value), createNote(detail));
}

function createLivePowerFigure({ node, validators, liveness }) {
  if (!liveness) return createFigure("Live power", "–", node.mode === "voting" ? "unknown until votes are seen" : "known only while voting");
  const votingCount = validators.filter((validator) => validator.liveness === "voting").length;
  const { live_power: power, total_power: totalPower, quorum_power: quorumPower, spare_power: sparePower } = liveness;
  const margin = power < quorumPower ? `${formatNumber(quorumPower - power)} missing` : `${formatNumber(sparePower)} spare`;
  return createFigure("Live power", formatPercent(power, totalPower),
    `${votingCount} of ${validators.length} voting · power ${formatNumber(power)}, ${formatNumber(quorumPower)} required, ${margin}`,
    power < quorumPower ? "critical" : liveness.critical_operators?.length > 0 ? "warning" : "");
}

function renderFigures(overview, blocks) {
  const { node, height, network_height: networkHeight } = overview;
  const recent = blocks.slice(-AVERAGED_BLOCK_COUNT - 1);
  const measured = node.is_ready && recent.findLast((block) => block.receipt_p99_ms);
  const failedRoundCount = blocks.reduce((sum, block) => sum + block.round, 0);
  setChildren("figures",
    createFigure("Height", formatNumber(height),
      networkHeight > height + 1 ? `${formatNumber(networkHeight - height)} behind the network` : `protocol version ${overview.protocol_version}`),
    createFigure("Throughput", node.is_ready && recent.length > 1 ? `${formatNumber(computeRate(recent))} tx/s` : "–", `last ${AVERAGED_BLOCK_COUNT} blocks`),
    createFigure("Admission to receipt, p99", measured ? formatDuration(measured.receipt_p99_ms) : "–",
      measured ? `median ${formatDuration(measured.receipt_p50_ms)}` : "no recent submission here"),
    createLivePowerFigure(overview),
    createFigure("Failed rounds", formatNumber(failedRoundCount), `in the last ${formatCount(blocks.length, "block")}`),
    createFigure("Pending here", formatNumber(node.pending_count), `${formatCount(node.peer_count, "peer")} connected`));
}
