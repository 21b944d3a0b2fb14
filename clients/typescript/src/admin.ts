// A client of the admin listeners, for a program that halts, or that reads who did what.
import { createHmac, randomUUID } from 'node:crypto'
import { Cluster, type Options } from './cluster.js'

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

type HaltRequest = { reason: string; by?: string; chainID?: bigint; from?: bigint; to?: bigint }

export async function getActs(cluster: Cluster, before = 0n): Promise<Act[]> {
  const text = JSON.stringify(await cluster.call('belay_acts', [before]))
  return JSON.parse(text, (key, value) => (['number', 'halt', 'notice'].includes(key) ? BigInt(value) : value))
}

/** `secret` is the text of a credential's file: 32 bytes in hex. A call that its role does not allow throws the error -32012. */
export function createBelayAdmin(urls: string[], { secret, ...options }: { secret: string } & Omit<Options, 'key'>) {
  const hex = secret.trim().replace(/^0x/, '')
  if (!/^[0-9a-f]{64}$/i.test(hex)) throw new Error('belay: the secret must be 32 bytes in hex')
  const cluster = new Cluster(urls, { timeoutMs: 10_000, ...options })
  // A token lasts for a minute, so each request gets a new one.
  Object.defineProperty(cluster.headers, 'Authorization', { enumerable: true, get: () => `Bearer ${token(hex)}` })
  return {
    /** Begins one halt, and returns its number once it is durable. If it throws, the halt may be in force or not. */
    halt: async (request: HaltRequest) => {
      // The admin_halt of a validator with no routes would ignore the route, and halt every chain.
      const method = request.from === undefined && request.to === undefined ? 'admin_halt' : 'admin_haltRoute'
      return BigInt((await cluster.call(method, [{ ...request, key: randomUUID(), after: 0n }])) as string)
    },
    /** Lifts one halt. */
    resume: async (request: { halt: bigint; reason?: string; by?: string }): Promise<void> => void (await cluster.call('admin_resume', [request])),
    /** Returns a page of acts, newest first. For the next, give the last one's number as `before`. */
    getActs: ({ before }: { before?: bigint } = {}) => getActs(cluster, before),
    /** Lists the credentials that one validator accepts. */
    getAdmins: async () => (await cluster.call('admin_admins')) as Admin[],
  }
}

function token(secret: string): string {
  const parts = [{ alg: 'HS256', typ: 'JWT' }, { iat: Math.floor(Date.now() / 1000) }]
  const signed = parts.map((part) => Buffer.from(JSON.stringify(part)).toString('base64url')).join('.')
  return `${signed}.${createHmac('sha256', Buffer.from(secret, 'hex')).update(signed).digest('base64url')}`
}
