// What operators have done lately. The reasons and details need a credential, which this page has not.

import { h, byID, draw, table, cells, clock, noticeHref } from "./view.js";

const actsShown = 10;

const deed = ({ method, halt, notice, unfinished }) => [
  method.replace("admin_", ""),
  halt && ` ${Number(halt)}`,
  notice && [" · ", h("a", { href: noticeHref(notice) }, `notice ${Number(notice)}`)],
  unfinished && [" ", h("span.tag.warn", "⚠ unfinished")],
];

export function drawActs({ acts }) {
  draw(byID("acts"), acts, () => acts.length === 0 ? h("span.soft", "None so far.") : [
    table(["When", "Credential", "Did"], acts.slice(0, actsShown).map((act) =>
      h("tr", cells(`${act.at.slice(0, 10)} ${clock(act.at)}`, act.credential || "–", deed(act))))),
    h("p.soft", h("code", "belay acts"), " shows them all, with their reasons."),
  ]);
}
