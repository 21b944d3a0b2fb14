// What each chain's rollback or silence would cost the others, and the levels and ages that routes demand.

import { h, byID, draw, table, cells, label, count } from "./view.js";
import { act } from "./health.js";

const shown = 8;
const end = (chainID) => (chainID ? label(chainID) : "any");

const seconds = (age) => (Number(age) ? `${Number(age)} s` : "");

/** Shows a value in bold if the route has settings of its own, with who made them. */
function demanded(value, settings) {
  const told = settings.map((set) => `Set to ${[set.minLevel, seconds(set.minAge)].filter(Boolean).join(" and ")} at ${act(set)}`);
  return value && told.length ? h("b", { title: told.join("\n") }, value) : value;
}

const settingsOf = ({ setting, ownSetting }) => [setting, ownSetting].filter(Boolean);

export function drawRoutes({ routes, exposures }) {
  const listed = routes.filter((route, place) => settingsOf(route).length || place < shown);
  draw(byID("routes"), [listed, routes.length], () => routes.length === 0 ? h("span.soft", "No route has a level or an age, and no message is exposed.") : [
    table(["From", "To", "Least level", "Least age", "Exposed"], listed.map((route) => h("tr", cells(
      end(route.from), end(route.to), demanded(route.minLevel, settingsOf(route)), demanded(seconds(route.minAge), settingsOf(route)),
      Number(route.exposed).toLocaleString("en"))))),
    routes.length > listed.length && h("p.soft", `${routes.length - listed.length} more are less exposed.`),
  ]);
  const [worst] = exposures.filter(({ dependentBlocks }) => Number(dependentBlocks) > 0);
  draw(byID("costliest"), [worst], () => worst && [
    `A rollback or silence of chain ${label(worst.chainID)} would cost the others most: `,
    `${count(Number(worst.dependentBlocks), "block")} of ${count(Number(worst.dependentChains), "chain")}, `,
    `with ${count(Number(worst.dependentMessages), "message")}.`,
  ]);
}
