// Divergence reports and evidence of conflicting votes.

import { createBadge, createCode, createFields, createHeading, createNote, createSearchLink, createTable, getElement, setChildren } from "./elements.js";
import { abbreviateHash, formatCount, formatNumber, formatPercent } from "./format.js";
import { sumPower } from "./validators.js";

export function renderDivergence({ divergence, validators, height }) {
  getElement("divergence").hidden = !divergence;
  if (!divergence) return;
  const age = height > divergence.height ? `, ${formatCount(height - divergence.height, "block")} ago` : "";
  setChildren("divergence",
    createHeading(`Divergence at height ${formatNumber(divergence.height)}`,
      divergence.is_committed ? createBadge("committed block", "critical") : createBadge(`proposal${age}`, "warning")),
    createNote(divergence.is_committed
      ? "The network certified another result than this node computed. The node has stopped voting."
      : "Validators computed different results for a proposal. Without a commit certificate, either side may be wrong."),
    createFields({ Block: createCode(divergence.block_hash), "Rejected here": divergence.error, ...describeTransaction(divergence.transaction) }),
    createTable(divergence.sides ?? [], [
      ["Side", (side) => (side.is_local ? "with this node" : "other")],
      ["Releases", (side) => side.releases?.join(", ")],
      ["State root", (side) => createCode(abbreviateHash(side.state_root))],
      ["Receipts root", (side) => createCode(abbreviateHash(side.receipts_root))],
      ["Power", (side) => formatPercent(side.power, sumPower(validators)), "numeric"],
    ]));
}

function describeTransaction(transaction) {
  if (!transaction) return { "First difference": "no transaction is known to explain it" };
  const describeResult = (code, value) => [code, value && [", value ", createCode(value)]];
  return {
    "First difference": [createSearchLink(transaction.id, createCode(transaction.id)), ` at index ${transaction.index}`],
    Key: transaction.key_description ?? transaction.key,
    "This node": describeResult(transaction.local_code, transaction.local_value),
    "Other side": describeResult(transaction.remote_code, transaction.remote_value),
  };
}

export function renderEvidence({ evidence_count: count, validators }, evidence) {
  getElement("evidence").hidden = count === 0;
  const findOperator = (pair) => validators.find((validator) => validator.public_key === pair.public_key)?.operator ?? "no longer a validator";
  setChildren("evidence",
    createHeading("Evidence of conflicting votes", createBadge(formatCount(count, "pair"), "critical")),
    createNote("Each validator below signed two blocks in one step. “nerova evidence” prints the signed votes."),
    createTable(evidence, [
      ["Operator", findOperator],
      ["Public key", (pair) => createCode(abbreviateHash(pair.public_key))],
      ["Height", (pair) => formatNumber(pair.first.height)],
      ["Round", (pair) => pair.first.round],
      ["First block", (pair) => createCode(abbreviateHash(pair.first.block_hash))],
      ["Second block", (pair) => createCode(abbreviateHash(pair.second.block_hash))],
    ]));
}
