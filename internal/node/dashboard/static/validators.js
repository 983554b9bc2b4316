// Upgrade readiness, power by release, and the validators of each operator.

import { createBadge, createCode, createElement, createFields, createHeading, createLegend, createNote, getElement, setChildren } from "./elements.js";
import { formatCount, formatDateTime, formatDuration, formatNumber, formatPercent } from "./format.js";

// At most three adjacent releases run at once.
const RELEASE_COLOR_COUNT = 3;
const MIN_DENSE_VALIDATOR_COUNT = 30;
const MAX_LISTED_LINKS = 20;
const MAX_LISTED_BUILDS = 4;
const LIVENESS_LABELS = { voting: "voting", connected: "connected, not voting", offline: "offline", unknown: "votes not observed" };
const SIGNAL_LABELS = { ready: "ready", missing: "not ready", mismatched: "other rules digest" };

let selectedKey;

export const sumPower = (validators) => validators.reduce((sum, validator) => sum + validator.power, 0);

const getReleaseColor = (release) => (release ? `release-color-${release % RELEASE_COLOR_COUNT}` : "release-unknown");

const formatRelease = (release) => (release ? `Release ${release}` : "Unknown release");

export function renderValidators(overview) {
  renderReleases(overview.validators);
  renderLegend(overview);
  renderOperators(overview);
  renderDetails(overview);
  renderMissingLinks(overview.validators);
}

/** Shows the details of a validator, or hides them if they are shown. */
export function toggleValidator(overview, publicKey) {
  selectedKey = selectedKey === publicKey ? undefined : publicKey;
  renderValidators(overview);
}

function createMeter(segments, totalPower, thresholdPower) {
  const toLength = (power) => `${(100 * power) / totalPower}%`;
  return createElement("div", { class: "meter", "aria-hidden": "true" },
    segments.map(({ power, color }) => power > 0 && createElement("div", { class: `segment ${color}`, style: { width: toLength(power) } })),
    thresholdPower && createElement("div", { class: "threshold", style: { left: toLength(thresholdPower) } }));
}

function createScheduleBadge({ upgrade, height, parameters, node, protocol_version: version }) {
  if (upgrade.scheduled_height) {
    const remainingMs = Math.max(upgrade.scheduled_height - height, 1) * parameters.block_interval_ms;
    const estimate = node.is_ready ? `in about ${formatDuration(remainingMs)}` : "time unknown";
    return createBadge(`scheduled after height ${formatNumber(upgrade.scheduled_height)}, ${estimate}`, node.is_ready && upgrade.is_supported ? "good" : "warning");
  }
  if (upgrade.ready_power === 0) return createBadge(`version ${version} is active, no upgrade in progress`, "muted");
  return createBadge(`${formatPercent(upgrade.required_power - upgrade.ready_power, upgrade.total_power)} of power missing`, "accent");
}

export function renderUpgrade(overview, blocks) {
  const { version, ready_power: readyPower, required_power: requiredPower, total_power: totalPower, not_before_ms: notBeforeMs, slip } = overview.upgrade;
  if (overview.node.mode === "catching_up") {
    setChildren("upgrade", createHeading("Readiness for the next protocol version"), createNote("Unknown until the node has caught up."));
    return;
  }
  const mismatchedPower = sumPower(overview.validators.filter((validator) => validator.signal === "mismatched"));
  const activation = blocks.findLast((block) => block.next_protocol_version !== block.protocol_version);
  setChildren("upgrade",
    activation && createElement("strong", { class: "good" },
      `Protocol version ${activation.next_protocol_version} became active after height ${formatNumber(activation.height)}, at ${formatDateTime(activation.time_ms)}.`),
    createHeading(`Readiness for protocol version ${version}`, createScheduleBadge(overview)),
    !overview.node.is_ready && overview.node.mode !== "draining" &&
      createElement("p", { class: "warning" }, `This node is not current. This is its state at height ${formatNumber(overview.height)}.`),
    createMeter([{ power: readyPower, color: "good" }], totalPower, requiredPower),
    createNote(`${formatPercent(readyPower, totalPower)} of power is ready. The threshold is ${formatPercent(requiredPower, totalPower)}. `,
      mismatchedPower > 0 && createElement("span", { class: "critical" }, `${formatPercent(mismatchedPower, totalPower)} signals another rules digest.`)),
    notBeforeMs && createNote(`Governance keeps it inactive until ${formatDateTime(notBeforeMs)}.`),
    slip && createElement("p", { class: "warning" }, `The activation has slipped ${formatCount(slip.count, "time")}, last at height ${formatNumber(slip.height)}: ${slip.reason}.`));
}

function renderReleases(validators) {
  const totalPower = sumPower(validators);
  const segments = [...Map.groupBy(validators, (validator) => validator.release)]
    .sort(([first], [second]) => second - first)
    .map(([release, members]) => ({
      power: sumPower(members),
      color: getReleaseColor(release),
      label: `${formatRelease(release)}: ${formatPercent(sumPower(members), totalPower)}, ${formatCount(members.length, "validator")}`,
    }));
  setChildren("releases", createHeading("Power by release"), createMeter(segments, totalPower), createLegend(segments), createBuildNote(validators));
}

function createBuildNote(validators) {
  const builds = [...Map.groupBy(validators.filter((validator) => validator.build), (validator) => validator.build)]
    .map(([build, members]) => ({ build, power: sumPower(members) }))
    .sort((first, second) => second.power - first.power);
  const entries = builds.slice(0, MAX_LISTED_BUILDS).map(({ build, power }) => `${build} ${formatPercent(power, sumPower(validators))}`);
  return builds.length > 0 && createNote(`Builds: ${entries.join(", ")}${builds.length > MAX_LISTED_BUILDS ? ", and others" : ""}`);
}

function renderLegend({ validators, upgrade }) {
  const createEntry = (value, label) => {
    const count = validators.filter((validator) => validator.liveness === value || validator.signal === value || (value === "late" && validator.is_late)).length;
    return count > 0 && createElement("span", {}, createElement("i", { class: `validator release-unknown ${value}` }), `${count} ${label}`);
  };
  const missingLinkCount = validators.flatMap((validator) => validator.missing_links ?? []).length / 2;
  setChildren("validator-legend",
    missingLinkCount > 0 && createElement("strong", {}, formatCount(missingLinkCount, "missing link")),
    createElement("span", {}, "Numbers are releases; select one for details"),
    Object.entries(LIVENESS_LABELS).map(([liveness, label]) => createEntry(liveness, label)),
    createEntry("late", "late"), createEntry("ready", `ready for version ${upgrade.version}`), createEntry("mismatched", "with another rules digest"));
}

const formatLiveness = ({ liveness, is_late: isLate }) => (isLate ? "online, but most votes are late" : LIVENESS_LABELS[liveness]);

const formatVotes = ({ height_count: count, vote_share: voted, late_share: late }) =>
  (count > 0 ? `${formatPercent(voted, 1)} of the last ${formatCount(count, "height")}, ${formatPercent(late, 1)} late` : undefined);

const formatValidator = ({ index, operator }) => `validator ${index} of ${operator}`;

function createValidator(validator) {
  const { release, liveness, signal, public_key: publicKey } = validator;
  const label = `${formatValidator(validator)}: ${formatLiveness(validator)}`;
  return createElement("button", {
    class: `validator ${getReleaseColor(release)} ${liveness} ${signal}${validator.is_late ? " late" : ""}`, value: publicKey,
    title: label, "aria-label": label, "aria-controls": "validator-details", "aria-pressed": publicKey === selectedKey,
  }, release || "?");
}

function renderDetails({ validators, upgrade, suspended_indexes: suspendedIndexes }) {
  const validator = validators.find((candidate) => candidate.public_key === selectedKey);
  setChildren("validator-details", validator && createFields({
    Validator: `${validator.index} of ${validator.operator}`,
    Status: [formatLiveness(validator), suspendedIndexes?.includes(validator.index) && ", suspended as a proposer"],
    Release: validator.release || "unknown",
    Build: validator.build,
    Region: validator.region,
    Votes: formatVotes(validator),
    "Last seen": validator.last_seen_ms && formatDateTime(validator.last_seen_ms),
    Power: formatNumber(validator.power),
    [`Version ${upgrade.version}`]: SIGNAL_LABELS[validator.signal],
    "No link to": validator.missing_links?.map((index) => formatValidator(validators[index])).join(", "),
    "Public key": createCode(validator.public_key),
  }));
}

function renderMissingLinks(validators) {
  const links = validators.flatMap((first) => (first.missing_links ?? []).filter((index) => index > first.index).map((index) => [first, validators[index]]));
  setChildren("missing-links",
    links.slice(0, MAX_LISTED_LINKS).map((ends) => createElement("p", { class: "warning" }, `No link between ${ends.map(formatValidator).join(" and ")}`)),
    links.length > MAX_LISTED_LINKS && createNote(`${formatCount(links.length - MAX_LISTED_LINKS, "more link")}: select a validator to list its own.`));
}

function renderOperators({ validators }) {
  const totalPower = sumPower(validators);
  const operators = [...Map.groupBy(validators, (validator) => validator.operator)]
    .sort(([first], [second]) => first.localeCompare(second, "en", { numeric: true }));
  getElement("operators").classList.toggle("dense", validators.length >= MIN_DENSE_VALIDATOR_COUNT);
  setChildren("operators", operators.map(([name, members]) =>
    createElement("div", { class: members.some((member) => member.is_self) ? "operator self" : "operator" },
      createElement("strong", { title: name }, name),
      createElement("div", { class: "members" },
        members.map(createValidator),
        createElement("small", { class: "muted" }, formatPercent(sumPower(members), totalPower))))));
}
