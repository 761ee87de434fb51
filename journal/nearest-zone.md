# Clients keep to the nearest zone, and spill over by its backlog

Clients took coordinators within 5 ms as equally near. In `three-sites` that is all six, so two checks in three went to another data centre and back, twice, and their saves came back to the leader's.
