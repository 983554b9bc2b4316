// Polls the node. Each request is independent of the last, so the page outlives a restart.

import { AuthenticationError, fetchCompatibleJSON, fetchJSON, getToken, setToken } from "./api.js";
import { renderBlocks, renderCharts } from "./blocks.js";
import { getElement, setChildren } from "./elements.js";
import { renderDivergence, renderEvidence } from "./faults.js";
import { formatDateTime } from "./format.js";
import { clearSearch, runSearch } from "./search.js";
import { renderMode, renderStatus } from "./status.js";
import { renderUpgrade, renderValidators, toggleValidator } from "./validators.js";

const POLL_INTERVAL_MS = 1000;
const MAX_DATA_AGE_MS = 4000;
const MIN_BLOCK_COUNT = 300;
const MAX_BLOCK_COUNT = 3000;
const PLOTTED_DURATION_MS = 300_000;

const state = { overview: null, blocks: [], evidence: [], updatedAtMs: 0, error: null, needsToken: false };

async function loadOverview() {
  const lastHeight = state.blocks.at(-1)?.height ?? 0;
  const overview = await fetchCompatibleJSON("overview", { after: lastHeight });
  // The address now serves another network, or a node that was restored from a backup.
  if (overview.genesis !== state.overview?.genesis || overview.height < lastHeight) state.blocks = [];
  const added = overview.blocks ?? [];
  if (added.length > 0 && added[0].height !== lastHeight + 1) state.blocks = [];
  const blocks = [...state.blocks, ...added].slice(-MAX_BLOCK_COUNT);
  state.blocks = blocks.filter((block, index) => index >= blocks.length - MIN_BLOCK_COUNT || block.time_ms > blocks.at(-1).time_ms - PLOTTED_DURATION_MS);
  if (overview.evidence_count !== state.evidence.length) {
    state.evidence = overview.evidence_count === 0 ? [] : ((await fetchJSON("evidence").catch(() => null)) ?? []);
  }
  Object.assign(state, { overview, updatedAtMs: Date.now() });
}

function renderOverview() {
  const { overview, blocks, evidence } = state;
  renderStatus(overview, blocks);
  renderDivergence(overview);
  renderEvidence(overview, evidence);
  renderUpgrade(overview, blocks);
  renderValidators(overview);
  renderCharts(blocks);
  renderBlocks(blocks);
}

/** Removes all that the node served, so that nothing can show it again without a token. */
function clearData() {
  Object.assign(state, { overview: null, blocks: [], evidence: [] });
  for (const element of document.querySelectorAll("#overview [id], #network-name, #node-name")) element.replaceChildren();
  clearSearch();
}

/** Returns the badge text, its color and the cause if the data is not current. */
function describeStaleness() {
  if (document.hidden) return ["paused", "muted", "Updates are paused while this tab is hidden."];
  if (state.error && !(state.error instanceof AuthenticationError)) {
    return ["unreachable", "critical", `The node does not answer (${state.error.message}). Retrying every second.`];
  }
  return state.overview && Date.now() - state.updatedAtMs > MAX_DATA_AGE_MS ? ["waiting for the node", "warning", "The node has not answered yet."] : [];
}

function renderPage() {
  const { overview, error, needsToken } = state;
  const [staleText, staleColor, staleCause] = describeStaleness();
  getElement("token-form").hidden = !needsToken;
  getElement("search-form").hidden = needsToken;
  getElement("sign-out").hidden = needsToken || !getToken();
  getElement("connection").hidden = !staleText;
  getElement("overview").hidden = !overview;
  getElement("overview").classList.toggle("stale", Boolean(staleText));
  setChildren("token-error", error instanceof AuthenticationError && getToken() && error.message);
  if (staleText) {
    renderMode(staleText, staleColor);
    setChildren("connection", staleCause, overview && ` The data below is from ${formatDateTime(state.updatedAtMs)}.`);
  } else if (overview) {
    renderOverview();
  } else {
    renderMode(needsToken ? "token required" : "connecting", "muted");
  }
}

async function pollNode() {
  const staleTimer = setTimeout(renderPage, MAX_DATA_AGE_MS);
  try {
    if (document.hidden) return;
    const [token, neededToken] = [getToken(), state.needsToken];
    const error = await loadOverview().catch((reason) => reason);
    if (token !== getToken()) return;
    Object.assign(state, { error, needsToken: error instanceof AuthenticationError || (Boolean(error) && neededToken) });
    if (state.needsToken) clearData();
    else if (neededToken) runSearch();
    renderPage();
  } finally {
    clearTimeout(staleTimer);
    setTimeout(pollNode, POLL_INTERVAL_MS);
  }
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token").value.trim());
  event.target.reset();
  setChildren("token-error");
});

getElement("sign-out").addEventListener("click", () => {
  setToken("");
  location.reload();
});

getElement("search-form").addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${encodeURIComponent(getElement("query").value.trim())}`);
  runSearch();
});

getElement("operators").addEventListener("click", (event) => {
  const button = event.target.closest("button");
  if (button) toggleValidator(state.overview, button.value);
});

document.addEventListener("visibilitychange", renderPage);
addEventListener("hashchange", runSearch);
addEventListener("resize", () => state.overview && renderCharts(state.blocks));
pollNode();
runSearch();
