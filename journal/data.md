# Proving where data is
