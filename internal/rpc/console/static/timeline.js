// The last hour at this validator: its checks and their latency, with every cascade and halt.

import { h, svg, byID, draw, clock, sum, noticeHref } from "./view.js";
import { causes, damage } from "./cascade.js";

const minute = 60_000;
const pointMs = 10_000;
const verdicts = ["valid", "invalid", "retry"];
// The picture's parts, in pixels: the room for the scales, and each band's top and bottom.
const margin = 58, tall = 132;
const rates = [16, 72], latency = [84, 114];

export function drawTimeline({ points, notices, halts }) {
  const box = byID("timeline");
  const end = Math.ceil(Date.now() / pointMs) * pointMs;
  draw(box, [points.at(-1), notices.at(-1)?.number, halts, end, box.clientWidth], () => {
    if (points.length === 0) return h("span.soft", "The validator has only just started.");
    const start = Math.max(end - 60 * minute, Math.min(Date.parse(points[0].at) - pointMs, end - 5 * minute));
    const width = box.clientWidth;
    const x = (time) => margin + Math.min(Math.max((new Date(time) - start) / (end - start), 0), 1) * (width - margin - 6);
    return svg("svg", { width, height: tall, role: "img", "aria-label": "Checks a second, their latency, cascades and halts over time" },
      halts.filter(({ resumed }) => !resumed || Date.parse(resumed.at) > start).map((halt) => haltBand(halt, x, end)),
      axis(start, end, x, width), rateBars(points, x), latencyLine(points, x),
      notices.filter(({ time }) => Date.parse(time) > start).map((notice) => noticeMark(notice, x)));
  });
}

function axis(start, end, x, width) {
  const step = minute * ([1, 2, 5, 10, 15].find((minutes) => ((end - start) / minute / minutes) * 60 < width - margin) ?? 30);
  const ticks = [];
  for (let time = Math.ceil(start / step) * step; time <= end; time += step) ticks.push(time);
  return [
    [rates, latency].map(([, bottom]) => svg("path", { class: "rule", d: `M${margin} ${bottom}H${width}` })),
    ticks.filter((time) => x(time) < width - 18).map((time) => [
      svg("path", { class: "rule", d: `M${x(time)} ${rates[0]}V${latency[1] + 4}` }),
      svg("text", { x: x(time), y: tall - 2, "text-anchor": "middle" }, clock(time).slice(0, 5)),
    ]),
  ];
}

const scale = ([top], text) => svg("text", { x: margin - 6, y: top + 8, "text-anchor": "end" }, text);

function rateBars(points, x) {
  const rate = (point, verdict) => point.perSecond[verdict] ?? 0;
  const most = Math.max(1, ...points.map((point) => sum(verdicts, (verdict) => rate(point, verdict))));
  const y = (perSecond) => rates[1] - (perSecond / most) * (rates[1] - rates[0]);
  const bar = (point, i, layer) => {
    const below = sum(verdicts.slice(0, layer), (verdict) => rate(point, verdict));
    return `M${x(points[i - 1]?.at ?? Date.parse(point.at) - pointMs)} ${y(below)}V${y(below + rate(point, verdicts[layer]))}H${x(point.at)}V${y(below)}Z`;
  };
  return [
    scale(rates, `${Math.round(most).toLocaleString("en", { notation: "compact" })}/s`),
    verdicts.map((verdict, layer) => svg("path", { class: verdict, d: points.map((point, i) => bar(point, i, layer)).join("") })),
  ];
}

function latencyLine(points, x) {
  const most = Math.max(1, ...points.map((point) => point.p99MS));
  const y = (ms) => latency[1] - (ms / most) * (latency[1] - latency[0]);
  const steps = points.map((point) => `V${y(point.p99MS)}H${x(point.at)}`).join("");
  return [scale(latency, `${most} ms`), svg("path", { class: "latency", d: `M${x(Date.parse(points[0].at) - pointMs)} ${y(points[0].p99MS)}${steps}` })];
}

const haltBand = ({ number, at, reason, resumed }, x, end) =>
  svg("rect", { class: "halt", x: x(at), y: 0, width: Math.max(2, x(resumed?.at ?? end) - x(at)), height: latency[1] },
    svg("title", {}, `Halt ${Number(number)}, from ${clock(at)}: ${reason}`));

const noticeMark = ({ number, time, cause, chains }, x) =>
  svg("a", { href: noticeHref(number) },
    svg("title", {}, `Notice ${Number(number)} at ${clock(time)}. ${causes[cause] ?? cause}: ${damage(chains ?? [])}`),
    svg("path", { class: "notice", d: `M${x(time) - 5} 2h10l-5 10Z` }));
