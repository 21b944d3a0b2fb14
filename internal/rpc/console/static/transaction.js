// One chosen transaction: whether it stands, and what became of each of its messages.

import { call, hex } from "./rpc.js";
import { h, byID, draw, label, count, noticeHref, blockHref, chainBlockLink } from "./view.js";
import { wait } from "./inspector.js";

// search asks about each chain that may still have the transaction, and crosses off those that do not.
// Once it is found, only its own chain is left, so that a repeated search costs one call.
export async function search(quest, status) {
  quest.chains ??= status.chains.map((chain) => chain.chainID);
  let problem;
  for (const chainID of quest.chains) {
    if (quest.dropped) return;
    try {
      const report = await call("belay_transaction", hex(chainID), quest.hash);
      if (report.block) return Object.assign(quest, { chains: [chainID], seen: true, found: { report } });
      // A node drops a block a moment before Belay calls it undone.
      if (quest.seen) return (quest.found = { problem: "It has left its chain's branch, and no notice has undone it yet." });
      quest.chains = quest.chains.filter((other) => other !== chainID);
      quest.unsearched = (quest.unsearched ?? 0) + Number(report.unsearched ?? 0);
      quest.incomplete ||= report.incomplete;
    } catch (error) {
      problem ??= error.message;
    }
  }
  quest.found = { problem, unsearched: quest.unsearched, incomplete: quest.incomplete };
}

export function drawTransaction({ quest }) {
  draw(byID("messages"), [quest?.hash, quest?.found], () => {
    if (!quest) return h("p.soft", "Was a transfer delivered, or undone? Give its transaction's hash.");
    if (!quest.found) return h("p.soft", "Searching…");
    const { report, problem, unsearched, incomplete } = quest.found;
    if (problem) return h("p.bad", `⚠ ${problem}`);
    if (!report) return [
      h("p", "It was not found. It may be pending, or older than the nodes' index of transactions."),
      unsearched > 0 && h("p", `It may also have been undone: ${count(unsearched, "undone block")} could not be searched.`),
      incomplete && !unsearched && h("p", "It may also have been undone: Belay no longer knows the blocks that old notices undid."),
    ];
    return [
      h("div.standing", standing(report.block)),
      h("p", "It is in ", chainBlockLink(report.block), "."),
      report.status !== "live" && report.status !== "unknown" &&
        h("p", "It can return until another transaction with its nonce is final. Send it anew only with the same nonce."),
      report.block.waiting && h("p", wait(report.block.waiting, report.chainID, report.block.block)),
      report.messages.length === 0 && !report.incomplete && h("p.soft", "It neither sent nor consumed a message."),
      h("div.list", report.messages.map(message)),
      report.incomplete && h("p.bad", "⚠ This is incomplete: ", report.unsearchedChains
        ? `there may be deliveries on chain ${report.unsearchedChains.map((chain) => label(chain)).join(", ")}.`
        : "the nodes have dropped that block, and its messages are not recorded."),
      report.next && h("p.soft", `These are ${report.messages.length} of ${Number(report.logs)}. `, h("code", "belay tx"), " shows all."),
    ];
  });
}

function standing({ status, level, notice, reason }) {
  if (level) return [h(`i.block.${level}`), level];
  if (notice) return [h("i.block.fallen"), h("span.bad", "undone by ", h("a", { href: noticeHref(notice) }, `notice ${Number(notice)}`))];
  if (status === "live") return "its level cannot be confirmed just now";
  return h(status === "unknown" ? "span" : "span.bad", status, reason && ` (${reason})`);
}

function message(m) {
  const from = m.role === "consumed" && m.message?.identifier;
  return h("div.message",
    h("div", `Log ${Number(m.logIndex)} ${m.role} `, from ? h("a", { href: blockHref(from.chainID, Number(from.blockNumber)) },
      `log ${Number(from.logIndex)} of chain ${label(from.chainID)}, block ${Number(from.blockNumber)}`) : "a message"),
    h("div.state", standing(m)),
    from && m.waiting && h("div.soft", wait(m.waiting, from.chainID, { number: from.blockNumber })),
    m.deliveries?.map((d) => h("div.delivery", "Delivered in ", chainBlockLink(d), " by ", h("code", d.transaction))),
    m.status === "live" && m.deliveries?.length === 0 && h("div.soft", "No delivery was found."),
    m.accessList && h("details", h("summary", "Access list, for a relayer"), m.accessList.map((entry) => h("div", h("code", entry)))));
}
