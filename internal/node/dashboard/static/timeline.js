// The rounds of one height, as this node saw them.

import { createBadge, createElement, createFields, createHeading, createNote, createTable } from "./elements.js";
import { formatCode, formatCount } from "./format.js";

const MAX_LISTED_LATE_VOTES = 20;

// Each stage is described by what the node did until it reached it.
const STAGES = {
  started: ["Round started", "muted"],
  cutoff: ["Cutoff", "muted"],
  proposal: ["Proposal received", "accent"],
  payload: ["Transactions complete", "accent"],
  executed: ["Block executed", "purple"],
  prevote: ["Prevote sent", "warning"],
  prevote_certificate: ["Prevote certificate", "teal"],
  precommit: ["Precommit sent", "warning"],
  commit_certificate: ["Commit certificate", "teal"],
  receipts: ["Receipts released", "purple"],
  committed: ["Block on disk", "warning"],
  timeout: ["Timeout sent", "critical"],
  ended: ["Round ended", "critical"],
};

const OUTCOME_COLORS = { committed: "good", failed: "critical" };

const formatMs = (value) => `${value.toLocaleString("en-US", { minimumFractionDigits: 1, maximumFractionDigits: 1 })} ms`;

/** Returns the elements for a GetTimelineResponse, or for the reason why there is none. */
export function describeTimeline(timeline, error) {
  if (!timeline) return createNote(`No timeline: ${error}.`);
  const operators = new Map(timeline.validators.map(({ index, operator }) => [index, operator]));
  const describeValidator = (index) => `validator ${index} (${operators.get(index)})`;
  const times = timeline.rounds.flatMap((round) => round.stages.map((stage) => stage.at_ms));
  const [firstMs, lastMs] = [Math.min(...times), Math.max(...times)];
  const toPercent = (durationMs) => `${(100 * durationMs) / Math.max(lastMs - firstMs, 1)}%`;
  const createBar = ({ name, at_ms: atMs, duration_ms: durationMs }) =>
    createElement("div", { class: `span ${STAGES[name]?.[1] ?? "muted"}`, style: { marginLeft: toPercent(atMs - durationMs - firstMs), width: toPercent(durationMs) } });
  return [
    timeline.rounds.map((round) => [
      createHeading([`Round ${round.round} `, createBadge(formatCode(round.outcome), OUTCOME_COLORS[round.outcome] ?? "warning")]),
      createFields({
        Proposer: round.proposer < 0 ? "none" : describeValidator(round.proposer),
        "Skipped proposers": round.skipped_proposers.map(describeValidator).join(", ") || undefined,
        "Late voters": describeLateVotes(round.late_votes, describeValidator),
      }),
      createTable(round.stages, [
        ["Stage", ({ name }) => STAGES[name]?.[0] ?? formatCode(name)],
        ["At", (stage) => formatMs(stage.at_ms), "duration"],
        ["Took", (stage) => formatMs(stage.duration_ms), "duration"],
        ["", createBar, "spans"],
      ]),
    ]),
    timeline.work.length > 0 &&
      createNote("Work at this node: ", timeline.work.map((kind) => `${formatCode(kind.name)} ${formatMs(kind.duration_ms)}`).join(", "), "."),
  ];
}

function describeLateVotes(votes, describeValidator) {
  if (votes.length === 0) return "none";
  const describeVote = ({ validator, type, is_missing: isMissing, delay_ms: delayMs }) =>
    createElement("p", {}, `${describeValidator(validator)}: ${isMissing ? `no ${type}` : `${type} ${formatMs(delayMs)} late`}`);
  return [
    votes.slice(0, MAX_LISTED_LATE_VOTES).map(describeVote),
    votes.length > MAX_LISTED_LATE_VOTES && createNote(`“nerova explain --json” lists all ${formatCount(votes.length, "late voter")}.`),
  ];
}
