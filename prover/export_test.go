package prover

func ForgetSpoiledUDP() { udpSpoiledAt.Store(nil) }
