package prover

func ForgetTheNetwork() { network = experience{} }
