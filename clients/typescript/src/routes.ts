import { change } from './change.js'
import type { Cluster } from './cluster.js'
import { type Chain, decode, type Halt, type Level } from './wire.js'

/** The messages from one chain to another. An end that is left out means every chain. */
export type Route = { from?: bigint; to?: bigint }
/** A route, as a caller may give it. */
export type NamedRoute = { from?: Chain; to?: Chain }

export type RouteStatus = Route & {
  /** The level that every message on the route needs: the highest among the settings that include it. */
  minLevel: Level
  /** Likewise the longest age, in seconds, or 0. */
  minAge: bigint
  /** The messages on the route whose consuming blocks are not yet cross-safe. */
  exposed: bigint
  /** What operators have set for just this route, if anything. */
  setting?: RouteSetting
  changes?: bigint
  /** What the destination has set with its own key. */
  ownSetting?: RouteSetting
  ownChanges?: bigint
}

export type RouteSetting = { minLevel: Level; minAge: bigint; by: string; at: string; reason: string }

/** Gives a level, an age in seconds, or both. The one that is left out stays as it was. `local-unsafe` and `0n` lift them. */
export type RouteRequest = NamedRoute & { reason?: string; by?: string } & ({ minLevel: Level; minAge?: bigint } | { minLevel?: Level; minAge: bigint })

/**
 * Another chain on whose unposted blocks a chain depends. A rollback of `depth` blocks, which span `age` seconds, would reach it.
 * It would lose so many blocks and messages with all of the unposted ones.
 */
export type Threat = { chainID: bigint; depth: bigint; age: bigint; dependentBlocks: bigint; dependentMessages: bigint }

/** What rests on a chain's `unposted` blocks: so many other chains, their blocks, and the messages that those have consumed. */
export type ChainExposure = { chainID: bigint; unposted: bigint; dependentChains: bigint; dependentBlocks: bigint; dependentMessages: bigint }

export async function getRoutes(cluster: Cluster, only?: NamedRoute): Promise<RouteStatus[]> {
  return decode(await cluster.call('belay_routes', only ? [{ from: only.from, to: only.to }] : []))
}

/** Sets a route as an operator or, with `own`, by the key of its destination. */
export async function setRoute(cluster: Cluster, request: RouteRequest, { own }: { own: boolean }): Promise<void> {
  const [{ changes = 0n, ownChanges = 0n }] = await getRoutes(cluster, request)
  await change(cluster, own ? 'belay_setRoute' : 'admin_setRoute', { ...request, after: own ? ownChanges : changes })
}

/** Reports whether a halt covers the messages from one chain to another or, with no source, all messages to it. */
export function covers(halt: Halt, { from, to }: { from?: bigint; to: bigint }): boolean {
  if (halt.chainID) return halt.chainID === from || halt.chainID === to
  return (!halt.from || halt.from === from) && (!halt.to || halt.to === to)
}
