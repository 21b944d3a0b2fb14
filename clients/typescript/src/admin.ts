// A client of the admin listeners, for a program that acts as an operator, or that reads who did what.
import { createHash, createHmac, randomUUID } from 'node:crypto'
import type { Hash } from 'viem'
import { change } from './change.js'
import { Cluster, type Options } from './cluster.js'
import { type NamedRoute, type RouteRequest, setRoute } from './routes.js'
import { type Chain, decode, encodeRequest, type Fall } from './wire.js'

/** One entry in the record of what operators have done. Only the admin listener gives the fields from `by` on. */
export type Act = {
  number: bigint
  at: string
  method: string
  /** The name that the caller proved. It is empty for a restore or a recovery. */
  credential: string
  halt?: bigint
  notice?: bigint
  unfinished?: boolean
  by?: string
  reason?: string
  detail?: string
  validator?: string
  address?: string
}

export type Admin = { name: string; role: 'read' | 'halt' | 'operate' | 'admin'; fingerprint: string }

type Signature = { by: string; at: string; reason: string }

/** A key, without its secret. It has a chain if it is a sequencer's. */
export type Key = { name: string; chainID?: bigint; hash: Hash; issued: Signature; revoked?: Signature }

/** What goes into the record of acts. */
type Attribution = { reason?: string; by?: string }
type HaltRequest = Attribution & NamedRoute & { reason: string; chainID?: Chain }
type AbandonRequest = Attribution & { chainID: Chain; force?: boolean; retire?: boolean }
type VoidRequest = Attribution & { chainID: Chain; hash: Hash }

export async function getActs(cluster: Cluster, before = 0n): Promise<Act[]> {
  const text = JSON.stringify(await cluster.call('belay_acts', [before]))
  return JSON.parse(text, (key, value) => (['number', 'halt', 'notice'].includes(key) ? BigInt(value) : value))
}

/** `secret` is the text of a credential's file: 32 bytes in hex. A call that its role does not allow throws the error -32012. */
export function createBelayAdmin(urls: string[], { secret, ...options }: { secret: string } & Omit<Options, 'key'>) {
  const hex = secret.trim().replace(/^0x/, '')
  if (!/^[0-9a-f]{64}$/i.test(hex)) throw new Error('belay: the secret must be 32 bytes in hex')
  const cluster = new Cluster(urls, { timeoutMs: 10_000, ...options })
  cluster.headersFor = (body) => ({ Authorization: `Bearer ${token(hex, body)}` })

  /** Asks the first validator, once, for what is not safe to repeat. An abandon first waits for settlement. */
  async function once(method: string, request: object): Promise<any> {
    const { result, error } = await cluster.ask(cluster.validators[0], encodeRequest(method, [request]), options.timeoutMs ?? 30_000)
    if (error) throw error
    return result
  }

  /** Adds the latest notice, so that a delayed copy of the request does nothing once the chain has been abandoned since. */
  async function dated(request: object): Promise<object> {
    const { notice } = (await cluster.call('belay_status')) as { notice: string }
    return { ...request, after: notice }
  }

  return {
    /** Begins one halt, and returns its number once it is durable. If it throws, the halt may be in force, unless `isRefusal` says no. */
    halt: async (request: HaltRequest) => {
      // The admin_halt of a validator with no routes would ignore the route, and halt every chain.
      const method = request.from === undefined && request.to === undefined ? 'admin_halt' : 'admin_haltRoute'
      return BigInt((await change(cluster, method, { ...request, key: randomUUID(), after: 0n })) as string)
    },
    /** Lifts one halt. */
    resume: async (request: Attribution & { halt: bigint }): Promise<void> => void (await change(cluster, 'admin_resume', request)),
    /** Gives a route its least level or age, and returns once that is durable. It is refused if somebody gives the route another meanwhile. */
    setRoute: (request: RouteRequest) => setRoute(cluster, request, { own: false }),
    /** Counts a silent chain's unposted blocks as rolled back, and returns the notice's number. It asks the first validator, once. */
    abandonChain: async (request: AbandonRequest) => BigInt(await once('admin_abandonChain', await dated(request))),
    /** Says what `abandonChain` would undo, and changes nothing. */
    previewAbandon: async (request: AbandonRequest) => decode<{ chains: Fall[] }>(await once('admin_abandonChain', { ...request, dryRun: true })),
    /** Ends a forced abandon. It asks the first validator, once. */
    readmitChain: async (request: Attribution & { chainID: Chain }): Promise<void> => void (await once('admin_readmitChain', await dated(request))),
    /** Makes a block invalid for ever, and returns the notice's number. It asks the first validator, once. */
    voidBlock: async (request: VoidRequest) => BigInt(await once('admin_voidBlock', request)),
    /** Says what `voidBlock` would undo, and changes nothing. */
    previewVoid: async (request: VoidRequest) => decode<{ chains: Fall[] }>(await once('admin_voidBlock', { ...request, dryRun: true })),
    /** Tells a restored cluster that it has all its chains, and may decide again. It asks the first validator, once. */
    confirmChains: async (request: Attribution & { votersStopped?: boolean; stillAbandoned?: Chain[]; giveUp?: string[] } = {}): Promise<void> =>
      void (await once('admin_confirmChains', request)),
    /** Makes a key, which cannot be shown again. It asks the first validator, once. If it throws, revoke any key that has the name. */
    issueKey: async (request: Attribution & { name: string; chainID?: Chain }) =>
      decode<{ name: string; chainID?: bigint; key: string }>(await once('admin_issueKey', request)),
    /** Lists every key that was ever issued. */
    getKeys: async () => decode<Key[]>(await cluster.call('admin_keys')),
    /** Ends one of the keys that `getKeys` lists. Its hash keeps a late copy of the call from ending the next key of that name. */
    revokeKey: async ({ name, hash, reason, by }: Attribution & { name: string; hash: Hash }): Promise<void> =>
      void (await change(cluster, 'admin_revokeKey', { name, hash, reason, by })),
    /** Returns a page of acts, newest first. For the next, give the last one's number as `before`. */
    getActs: ({ before }: { before?: bigint } = {}) => getActs(cluster, before),
    /** Lists the credentials that one validator accepts. */
    getAdmins: async () => (await cluster.call('admin_admins')) as Admin[],
  }
}

/** Makes a token that lasts for a minute, and is good only for a request with that body. */
function token(secret: string, body: string): string {
  const claims = { iat: Math.floor(Date.now() / 1000), jti: randomUUID(), body: createHash('sha256').update(body).digest('hex') }
  const parts = [{ alg: 'HS256', typ: 'JWT' }, claims]
  const signed = parts.map((part) => Buffer.from(JSON.stringify(part)).toString('base64url')).join('.')
  return `${signed}.${createHmac('sha256', Buffer.from(secret, 'hex')).update(signed).digest('base64url')}`
}
