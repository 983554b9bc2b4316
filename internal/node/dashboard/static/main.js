// Polls the node. Each request is independent of the last, so the page outlives a restart.

import { AuthenticationError, fetchJSON, getToken, setToken } from "./api.js";
import { renderBlocks, renderCharts } from "./blocks.js";
import { getElement, setChildren } from "./elements.js";
import { renderDivergence, renderEvidence } from "./faults.js";
import { formatTime } from "./format.js";
import { runSearch } from "./search.js";
import { renderMode, renderStatus } from "./status.js";
import { renderValidators } from "./validators.js";

const POLL_INTERVAL_MS = 1000;
const MAX_BLOCK_COUNT = 300;

const state = { overview: null, blocks: [], evidence: [], updatedAtMs: 0 };

async function loadOverview() {
  const lastHeight = state.blocks.at(-1)?.height ?? 0;
  const overview = await fetchJSON("overview", { after: lastHeight });
  // The address now serves another network, or a node that was restored from a backup.
  if (overview.genesis !== state.overview?.genesis || overview.height < lastHeight) state.blocks = [];
  const added = overview.blocks ?? [];
  if (added.length > 0 && added[0].height !== lastHeight + 1) state.blocks = [];
  state.blocks = [...state.blocks, ...added].slice(-MAX_BLOCK_COUNT);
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
  renderValidators(overview);
  renderCharts(blocks);
  renderBlocks(blocks);
}

function renderConnection(error) {
  const needsToken = error instanceof AuthenticationError;
  getElement("token-form").hidden = !needsToken;
  getElement("search-form").hidden = needsToken;
  getElement("connection").hidden = !error || needsToken;
  getElement("overview").hidden = !state.overview || needsToken;
  getElement("overview").classList.toggle("stale", Boolean(error));
  if (needsToken) {
    getElement("search-result").hidden = true;
    renderMode("token required", "muted");
    setChildren("token-error", getToken() && error.message);
  } else if (error) {
    renderMode("unreachable", "critical");
    setChildren("connection", `The node does not answer (${error.message}). Retrying every second.`,
      state.overview && ` The data below is from ${formatTime(state.updatedAtMs)} UTC.`);
  }
}

async function pollNode() {
  try {
    if (document.hidden && state.overview) return;
    const token = getToken();
    const error = await loadOverview().catch((reason) => reason);
    if (token !== getToken()) return;
    renderConnection(error);
    if (!error) renderOverview();
  } finally {
    setTimeout(pollNode, POLL_INTERVAL_MS);
  }
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token").value.trim());
  event.target.reset();
  setChildren("token-error");
  runSearch();
});

getElement("search-form").addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${encodeURIComponent(getElement("query").value.trim())}`);
  runSearch();
});

addEventListener("hashchange", runSearch);
addEventListener("resize", () => state.overview && renderCharts(state.blocks));
pollNode();
runSearch();
