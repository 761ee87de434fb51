import { type Bytes, toBase64 } from "./wire.js";

const database = { name: "regioncheck", version: 1, store: "keys", entry: "subject" };

/** This browser's Ed25519 key for this origin. Scripts can sign with it, and cannot read it. */
export interface SubjectKey {
  publicKey: Bytes;
  /** The public key as the API writes it. */
  text: string;
  sign(message: Bytes): Promise<ArrayBuffer>;
}

/** Loads the key from IndexedDB, where the first call puts it. */
export async function loadKey(): Promise<SubjectKey> {
  const fresh = await crypto.subtle.generateKey("Ed25519", false, ["sign"]);
  const pair = await keepFirst(fresh);
  const publicKey = new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey));
  return {
    publicKey,
    text: "ed25519:" + toBase64(publicKey).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", ""),
    sign: (message) => crypto.subtle.sign("Ed25519", pair.privateKey, message),
  };
}

/** Returns the stored pair, or else stores this one. It is one transaction, so tabs that start together agree. */
async function keepFirst(fresh: CryptoKeyPair): Promise<CryptoKeyPair> {
  const opening = indexedDB.open(database.name, database.version);
  opening.onupgradeneeded = () => opening.result.createObjectStore(database.store);
  await new Promise((resolve, reject) => {
    opening.onsuccess = resolve;
    opening.onerror = () => reject(opening.error ?? new Error("cannot open the key's database"));
  });
  try {
    const transaction = opening.result.transaction(database.store, "readwrite", { durability: "strict" });
    const store = transaction.objectStore(database.store);
    const stored = store.get(database.entry) as IDBRequest<CryptoKeyPair | undefined>;
    stored.onsuccess = () => stored.result ?? store.add(fresh, database.entry);
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error ?? new Error("cannot store the key"));
    });
    return stored.result ?? fresh;
  } finally {
    opening.result.close();
  }
}
