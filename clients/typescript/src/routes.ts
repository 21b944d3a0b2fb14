import type { Cluster } from './cluster.js'
import { type Chain, decode, type Halt, type Level } from './wire.js'

/** The messages from one chain to another. An end that is left out means every chain. */
export type Route = { from?: bigint; to?: bigint }
/** A route, as a caller may give it. */
export type NamedRoute = { from?: Chain; to?: Chain }

export type RouteStatus = Route & {
  /** The level that every message on the route needs: the highest among the settings that include it. */
  minLevel: Level
  /** The messages on the route whose consuming blocks are not yet cross-safe. */
  exposed: bigint
  /** The route's own setting, if it has one. */
  setting?: { minLevel: Level; by: string; at: string; reason: string }
  changes?: bigint
}

/** What rests on a chain's `unposted` blocks: so many other chains, their blocks, and the messages that those have consumed. */
export type ChainExposure = { chainID: bigint; unposted: bigint; dependentChains: bigint; dependentBlocks: bigint; dependentMessages: bigint }

export async function getRoutes(cluster: Cluster, only?: NamedRoute): Promise<RouteStatus[]> {
  return decode(await cluster.call('belay_routes', only ? [{ from: only.from, to: only.to }] : []))
}

/** Reports whether a halt covers the messages from one chain to another or, with no source, all messages to it. */
export function covers(halt: Halt, { from, to }: { from?: bigint; to: bigint }): boolean {
  if (halt.chainID) return halt.chainID === from || halt.chainID === to
  return (!halt.from || halt.from === from) && (!halt.to || halt.to === to)
}
