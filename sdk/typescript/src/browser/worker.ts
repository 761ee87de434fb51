// The prover's thread. Whatever the page is busy with would otherwise count as distance.

import { serveAsWorker } from "./serve.js";

serveAsWorker();
