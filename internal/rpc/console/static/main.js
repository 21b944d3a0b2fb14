// Polls the validator, keeps what it said, and draws the panels from that.

import { call, timeline, hex, Refusal } from "./rpc.js";
import { byID, decimal, learnNames, chainNamed } from "./view.js";
import { drawBanners, drawSummary, drawMembers, drawHalts } from "./health.js";
import { drawDiagnosis, drawNodes } from "./diagnosis.js";
import { drawRoutes } from "./routes.js";
import { drawActs } from "./acts.js";
import { drawTimeline } from "./timeline.js";
import { drawLanes } from "./lanes.js";
import { drawCascade, drawNotices } from "./cascade.js";
import { drawBlock, inspect } from "./inspector.js";
import { drawTransaction, search } from "./transaction.js";

const pollMs = 500;
const timelinePollMs = 5000;
const routesPollMs = 5000;
const transactionPollMs = 2000;
const noticesKept = 64;

const state = {
  node: null,
  status: null,
  heardAt: null, // when status was last vouched for
  trouble: null, // why it is not now
  diagnosis: [],
  halts: [],
  acts: [], // newest first
  routes: [],
  exposures: [],
  notices: [], // oldest first
  points: [], // of the timeline
  noticeCursor: 0,
  lastFormerNotice: undefined,
  chosenNotice: null, // null follows the newest
  chosenBlock: null, // {chainID, block, showExposure}
  inspection: null,
  quest: null, // for a transaction: {hash, chains, found}
};

async function pollStatus() {
  try {
    state.status = await call("belay_status");
    state.diagnosis = state.status.summary ?? state.status.diagnosis ?? [];
    learnNames(state.status);
    state.heardAt = Date.now();
    state.trouble = null;
  } catch (error) {
    state.trouble = { reached: error instanceof Refusal, message: error.message };
  }
}

// pollLastKnown fills the page from a validator that has no quorum.
async function pollLastKnown() {
  const { asOf, status, halts, notices } = await call("belay_lastKnown");
  state.diagnosis = status.summary ?? status.diagnosis ?? [];
  if (!asOf) return;
  learnNames(status);
  Object.assign(state, { status, halts, heardAt: asOf });
  if (state.noticeCursor === 0) state.notices = notices;
}

// pollNotices shows nothing until it has every page, or an old notice would pass for the newest.
async function pollNotices() {
  const { formerNotices = [], oldestNotice = 1, notice } = state.status;
  // After a restore the old notices are read again, as they now have a mark.
  const lastFormer = formerNotices.at(-1)?.last;
  if (lastFormer !== state.lastFormerNotice) Object.assign(state, { lastFormerNotice: lastFormer, notices: [], noticeCursor: 0 });
  const fresh = [];
  for (const range of [...formerNotices, { first: oldestNotice, last: notice }]) {
    const last = Number(range.last);
    for (let after = Math.max(state.noticeCursor, last - noticesKept, Number(range.first) - 1); after < last;) {
      const page = (await call(formerNotices.includes(range) ? "belay_formerNotices" : "belay_notices", hex(after))) ?? [];
      if (page.length === 0) break;
      fresh.push(...page.filter(({ number }) => Number(number) <= last));
      after = Number(page.at(-1).number);
    }
  }
  state.notices = [...(state.noticeCursor ? state.notices : []), ...fresh].slice(-noticesKept);
  state.noticeCursor = Number(state.notices.at(-1)?.number ?? 0);
}

async function pollBlock() {
  const chosen = state.chosenBlock;
  if (!chosen) return;
  const inspection = await inspect(chosen);
  if (chosen === state.chosenBlock) state.inspection = inspection;
}

const pollNode = async () => (state.node = await call("belay_node"));
const pollActs = async () => (state.acts = await call("belay_acts"));
const pollHalts = async () => (state.halts = (await call("belay_halts")) ?? []);

// A call that fails leaves its panel as it was; the banner says that it is old.
async function poll() {
  setTimeout(drawAll, pollMs); // so that a slow side call cannot delay a banner
  await Promise.allSettled([pollStatus(), pollNode()]);
  if (!state.trouble) await Promise.allSettled([pollNotices(), pollBlock(), pollHalts(), pollActs()]);
  else if (state.trouble.reached) await Promise.allSettled([pollLastKnown()]);
  setTimeout(poll, pollMs);
  drawAll();
}

async function pollRoutes() {
  state.routes = (await call("belay_routes").catch(() => null)) ?? state.routes;
  state.exposures = (await call("belay_exposures").catch(() => null)) ?? state.exposures;
  setTimeout(pollRoutes, routesPollMs);
}

async function pollTimeline() {
  state.points = await timeline().catch(() => state.points);
  setTimeout(pollTimeline, timelinePollMs);
}

// follow repeats a search until another replaces it. Even a finalized transaction's messages may yet be delivered.
async function follow(quest) {
  if (state.status) await search(quest, state.status);
  if (quest.dropped) return;
  drawAll();
  const over = quest.chains?.length === 0;
  if (!over) setTimeout(follow, state.status ? transactionPollMs : pollMs, quest);
}

function seek(hash) {
  if (state.quest) state.quest.dropped = true;
  state.quest = { hash };
  byID("follow").elements.hash.value = hash;
  follow(state.quest);
}

function drawAll() {
  drawBanners(state);
  drawMembers(state);
  drawDiagnosis(state);
  if (!state.status) return;
  for (const panel of [drawSummary, drawLanes, drawCascade, drawTimeline, drawNotices, drawTransaction, drawBlock, drawRoutes, drawNodes, drawActs, drawHalts]) panel(state);
}

async function choose() {
  const [kind, ...rest] = location.hash.slice(1).split("/");
  if (kind === "notice") {
    state.chosenNotice = Number(rest[0]) || null;
    if (state.chosenBlock) state.chosenBlock.showExposure = false;
  } else if (kind === "block" || kind === "exposure") {
    state.chosenBlock = { chainID: rest[0], block: rest[1], showExposure: kind === "exposure" };
    await pollBlock();
  } else if (kind === "tx") {
    seek(rest[0]);
  }
  drawAll();
  if (kind) byID({ block: "inspector", tx: "transaction" }[kind] ?? "cascades").scrollIntoView({ block: "nearest" });
}

byID("find").addEventListener("submit", (event) => {
  event.preventDefault();
  const { chain, block } = event.target.elements;
  const named = chainNamed(chain.value);
  location.hash = `block/${named ? decimal(named) : chain.value}/${block.value}`;
});
byID("follow").addEventListener("submit", (event) => {
  event.preventDefault();
  const address = `#tx/${event.target.elements.hash.value.trim()}`;
  if (location.hash === address) choose();
  else location.hash = address;
});
byID("filter").addEventListener("input", drawAll);
byID("troubled").addEventListener("input", drawAll);
addEventListener("resize", drawAll);
addEventListener("hashchange", choose);
choose();
poll();
pollRoutes();
pollTimeline();
