// The list of notices, and the cascade that is chosen: a notice's, or an imagined one.

import { h, byID, draw, table, cells, levels, decimal, label, height, count, clock, ago, sum, noticeHref, blockLink, chainBlockLink } from "./view.js";
import { picture, connect, blocksLost, chipsAbove } from "./picture.js";

export const causes = {
  "rollback": "Rollback",
  "invalid-message": "Invalid message",
  "cycle": "Circular support",
  "settlement-conflict": "Conflict with settlement",
  "settlement-reorg": "Settlement reorganized",
  "abandoned": "Chain abandoned",
  "voided": "Block voided",
};

// A cascade is news for this long, or while a rebuild is owed for it. Then it turns grey, and makes way.
const newsMs = 2 * 60_000;
const narrowBelow = 560; // pixels

const atLeast = (falls) => (falls.some((fall) => fall.blocksUncounted) ? "at least " : "");

export function damage(falls) {
  const fallen = falls.filter((fall) => fall.firstReplaced);
  if (fallen.length === 0) return `no block, only a level, on ${count(falls.length, "chain")}`;
  return `${count(sum(fallen, blocksLost), "block")} on ${count(fallen.length, "chain")}, with ${atLeast(fallen)}${count(sum(fallen, (fall) => Number(fall.messagesLost)), "consumed message")}`;
}

const shownNotice = ({ notices, chosenNotice }) => notices.find((notice) => Number(notice.number) === chosenNotice) ?? notices.at(-1);

export function drawNotices(state) {
  const { notices } = state;
  const shown = shownNotice(state);
  draw(byID("notices"), [notices.length, notices.at(-1)?.number, shown?.number, state.lastFormerNotice], () => notices.length === 0 ? h("span.soft", "None so far.") :
    table(["No.", "UTC", "Cause", "At", "Chains", "Blocks"], notices.toReversed().map((notice) => {
      const link = (text) => h("a", { href: noticeHref(notice.number) }, text);
      const falls = notice.chains ?? [];
      return h(`tr.${notice === shown ? "chosen" : ""}`, cells(
        link(Number(notice.number)), notice.time ? clock(notice.time).slice(0, 8) : "–", link((causes[notice.cause] ?? notice.cause) + (notice.beforeRestore ? " (before the restore)" : "")), decimal(notice.fault.chainID), falls.length, sum(falls, blocksLost)));
    })));
}

export function drawCascade(state) {
  const { status, chosenBlock, inspection } = state;
  const imagined = chosenBlock?.showExposure && inspection?.exposure;
  const notice = shownNotice(state);
  const news = Boolean(notice) && !notice.beforeRestore && notice === state.notices.at(-1) &&
    (Date.now() - new Date(notice.time) < newsMs || status.chains.some((chain) => chain.rebuild?.notice === notice.number));
  byID("cascades").className = imagined || state.chosenNotice ? "chosen" : news ? "news" : "old";
  if (imagined) {
    const { chainID, block } = inspection.report;
    const cascade = { cause: "Imagined rollback", fault: { chainID, block }, falls: inspection.exposure.chains ?? [] };
    show(cascade, [h("span.tag.warn", "what if"), ` Nothing has been undone. A rollback would undo ${damage(cascade.falls)}. `, followLink()]);
  } else if (notice) {
    const rebuilds = Object.fromEntries(status.chains.filter((chain) => chain.rebuild).map((chain) => [chain.chainID, height(chain.rebuild.rebuildOn)]));
    const cascade = { cause: causes[notice.cause] ?? notice.cause, fault: notice.fault, ring: notice.ring, falls: notice.chains ?? [], rebuilds, number: notice.number };
    show(cascade, [h("b", `Notice ${Number(notice.number)}`), notice.time && `, at ${clock(notice.time)} (${ago(notice.time)}),`,
      ` undid ${damage(cascade.falls)}. `, notice.beforeRestore && "That was before the restore. ", state.chosenNotice && followLink()]);
  } else {
    draw(byID("cascade-title"), null, () => []);
    draw(byID("cascade"), null, () => h("span.soft", "Nothing has been undone. The next cascade will be drawn here as it happens."));
  }
}

const followLink = () => h("a", { href: "#notice/newest" }, "Follow the newest notice");

function show(cascade, title) {
  const box = byID("cascade");
  const open = box.querySelector("details")?.open;
  draw(byID("cascade-title"), [cascade, title.map((part) => part?.textContent ?? part)], () => title);
  const { falls, rebuilds } = cascade;
  const owes = rebuilds && ((fall) => Boolean(fall.rebuildOn) && rebuilds[fall.chainID] <= height(fall.rebuildOn));
  const stacked = falls.length > chipsAbove || box.clientWidth < narrowBelow;
  const redrawn = draw(box, [cascade, box.clientWidth], () => [
    h("div.scroller", picture(cascade, owes, stacked)),
    stacked && h("p.soft", "Each is a chain, and ✕ the blocks that it lost. ↺ marks one that has yet to rebuild."),
    h("details", open ? { open } : {}, h("summary", "As a table, with each level"), h("div.scroller", fallsTable(falls))),
  ]);
  if (redrawn && !stacked) connect(box.querySelector(".picture"));
}

function fallsTable(falls) {
  const change = (before, after) => (before && after && height(before) !== height(after) ? `${height(before)} → ${height(after)}` : "–");
  return table(["Chain", "Replaced", "Rebuild on", "Consumed from", "Messages", ...levels.slice(1)], falls.map((fall) => h("tr", cells(
    label(fall.chainID),
    fall.firstReplaced ? [blockLink(fall.chainID, fall.firstReplaced), " to ", blockLink(fall.chainID, fall.lastReplaced)] : "–",
    fall.rebuildOn ? blockLink(fall.chainID, fall.rebuildOn) : "–",
    fall.via ? chainBlockLink(fall.via) : "–",
    `${atLeast([fall])}${Number(fall.messagesLost)}`,
    ...levels.slice(1).map((level) => change(fall.old[level], fall.new[level]))))));
}
