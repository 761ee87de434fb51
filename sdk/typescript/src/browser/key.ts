import { ProverError } from "./errors.js";
import { keepFirst } from "./store.js";
import type { Bytes } from "./wire.js";

/** This browser's Ed25519 key for this origin. */
export interface SubjectKey {
  publicKey: Bytes;
  /** It was made just now, and not found in storage. */
  isNew: boolean;
  sign(message: Bytes): Promise<ArrayBuffer>;
}

/** Loads the key, with which scripts can sign but which they cannot read. The first call makes it. */
export async function loadKey(): Promise<SubjectKey> {
  const fresh = await crypto.subtle.generateKey("Ed25519", false, ["sign"]).catch(unsupported);
  const { publicKey, privateKey } = (await keepFirst("subject", fresh)) as Partial<CryptoKeyPair>;
  if (!(publicKey instanceof CryptoKey && privateKey instanceof CryptoKey)) throw new ProverError("storage", "the stored key is damaged");
  return {
    publicKey: new Uint8Array(await crypto.subtle.exportKey("raw", publicKey)),
    isNew: privateKey === fresh.privateKey,
    sign: (message) => crypto.subtle.sign("Ed25519", privateKey, message),
  };
}

function unsupported(error: unknown): never {
  throw new ProverError("unsupported", `this browser's WebCrypto has no Ed25519: ${String(error)}`);
}
