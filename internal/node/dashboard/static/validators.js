// Upgrade readiness, power by release, and the validators of each operator.

import { createBadge, createElement, createHeading, createLegend, createNote, getElement, setChildren } from "./elements.js";
import { formatCount, formatDuration, formatNumber, formatPercent } from "./format.js";

// At most three adjacent releases run at once.
const RELEASE_COLOR_COUNT = 3;
const MIN_DENSE_VALIDATOR_COUNT = 30;
const LIVENESS_LABELS = { voting: "voting", connected: "connected, not voting", offline: "offline", unknown: "votes not observed" };
const SIGNAL_LABELS = { ready: "ready", missing: "not ready", mismatched: "other rules digest" };

export const sumPower = (validators) => validators.reduce((sum, validator) => sum + validator.power, 0);

const getReleaseColor = (release) => (release ? `release-color-${release % RELEASE_COLOR_COUNT}` : "release-unknown");

const formatRelease = (release) => (release ? `Release ${release}` : "Unknown release");

export function renderValidators(overview) {
  renderUpgrade(overview);
  renderReleases(overview.validators);
  renderLegend(overview);
  renderOperators(overview);
}

function createMeter(segments, totalPower, thresholdPower) {
  const toLength = (power) => `${(100 * power) / totalPower}%`;
  return createElement("div", { class: "meter", "aria-hidden": "true" },
    segments.map(({ power, color }) => power > 0 && createElement("div", { class: `segment ${color}`, style: { width: toLength(power) } })),
    thresholdPower && createElement("div", { class: "threshold", style: { left: toLength(thresholdPower) } }));
}

function createScheduleBadge({ upgrade, height, parameters, node }) {
  if (upgrade.scheduled_height) {
    const remainingMs = Math.max(upgrade.scheduled_height - height, 1) * parameters.block_interval_ms;
    const estimate = node.is_ready ? `in about ${formatDuration(remainingMs)}` : "time unknown";
    return createBadge(`scheduled after height ${formatNumber(upgrade.scheduled_height)}, ${estimate}`, node.is_ready && upgrade.is_supported ? "good" : "warning");
  }
  if (upgrade.ready_power === 0) return createBadge("no upgrade in progress", "muted");
  return createBadge(`${formatPercent(upgrade.required_power - upgrade.ready_power, upgrade.total_power)} of power missing`, "accent");
}

function renderUpgrade(overview) {
  const { version, ready_power: readyPower, required_power: requiredPower, total_power: totalPower } = overview.upgrade;
  if (overview.node.mode === "catching_up") {
    setChildren("upgrade", createHeading("Readiness for the next protocol version"), createNote("Unknown until the node has caught up."));
    return;
  }
  const mismatchedPower = sumPower(overview.validators.filter((validator) => validator.signal === "mismatched"));
  setChildren("upgrade",
    createHeading(`Readiness for protocol version ${version}`, createScheduleBadge(overview)),
    createMeter([{ power: readyPower, color: "good" }], totalPower, requiredPower),
    createNote(`${formatPercent(readyPower, totalPower)} of power is ready. The threshold is ${formatPercent(requiredPower, totalPower)}. `,
      mismatchedPower > 0 && createElement("span", { class: "critical" }, `${formatPercent(mismatchedPower, totalPower)} signals another rules digest.`)));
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
  setChildren("releases", createHeading("Power by release"), createMeter(segments, totalPower), createLegend(segments));
}

function renderLegend({ validators, upgrade }) {
  const createEntry = (value, label) => {
    const count = validators.filter((validator) => validator.liveness === value || validator.signal === value).length;
    return count > 0 && createElement("span", {}, createElement("i", { class: `validator release-unknown ${value}` }), `${count} ${label}`);
  };
  const missingLinkCount = validators.flatMap((validator) => validator.missing_links ?? []).length / 2;
  setChildren("validator-legend",
    missingLinkCount > 0 && createElement("strong", {}, `${formatCount(missingLinkCount, "missing link")}; point at a validator to list its own`),
    createElement("span", {}, "Numbers are releases"),
    Object.entries(LIVENESS_LABELS).map(([liveness, label]) => createEntry(liveness, label)),
    createEntry("ready", `ready for version ${upgrade.version}`), createEntry("mismatched", "with another rules digest"));
}

function createValidator({ index, release, liveness, signal, power, public_key: publicKey, missing_links: missingLinks }, nextVersion) {
  const title = [
    `Validator ${index}: ${LIVENESS_LABELS[liveness]}`, `${formatRelease(release)}, power ${formatNumber(power)}`,
    `Version ${nextVersion}: ${SIGNAL_LABELS[signal]}`, missingLinks && `No link to validator ${missingLinks.join(", ")}`, publicKey,
  ].filter(Boolean).join("\n");
  return createElement("span", { class: `validator ${getReleaseColor(release)} ${liveness} ${signal}`, role: "img", title }, release || "?");
}

function renderOperators({ validators, upgrade }) {
  const totalPower = sumPower(validators);
  const operators = [...Map.groupBy(validators, (validator) => validator.operator)]
    .sort(([first], [second]) => first.localeCompare(second, "en", { numeric: true }));
  getElement("operators").classList.toggle("dense", validators.length >= MIN_DENSE_VALIDATOR_COUNT);
  setChildren("operators", operators.map(([name, members]) =>
    createElement("div", { class: members.some((member) => member.is_self) ? "operator self" : "operator" },
      createElement("strong", { title: name }, name),
      createElement("div", { class: "members" },
        members.map((member) => createValidator(member, upgrade.version)),
        createElement("small", { class: "muted" }, formatPercent(sumPower(members), totalPower))))));
}
