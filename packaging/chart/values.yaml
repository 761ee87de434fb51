# The image that `make image` builds, as pushed to your registry.
image: ""

# The cluster's plan is a file of values: give it with --values. Its verifiers are left out.
# Each node's zone must be the topology.kubernetes.io/zone of some machine.
nodes: []
# If the plan has cells, the one to install.
cell: ""

# Each node has its own Service, RELEASE-NAME. Verifiers must reach each coordinator's.
ledger:
  service: {type: ClusterIP, annotations: {}}
  resources: {requests: {cpu: 2, memory: 4Gi}}
  # More flags, such as [--archive, URL].
  options: []
  # The environment, such as [{secretRef: {name: bucket-key}}].
  envFrom: []
  diskSize: 200Gi
coordinator:
  service: {type: LoadBalancer, annotations: {}}
  resources: {requests: {cpu: 4, memory: 6Gi}}
  options: []
  envFrom: []
  # A Secret of the type kubernetes.io/tls, with the certificate that browsers are shown.
  tlsSecret: ""

# A prober makes whole checks, for the error budget. It runs if it is given regions, such as [US-CO, US-NJ].
prober:
  regions: []
  # The coordinators' URLs as tenants use them, so that it meets their balancer too. Empty means the plan's addresses.
  urls: []
  # A Secret with the files api-key, from `regioncheck probe setup`, and ca.pem. Empty means RELEASE-prober.
  secret: ""
  resources: {requests: {cpu: 50m, memory: 64Mi}}
  options: []

# Every verdict waits for these disks. Empty means the default class.
storageClass: ""
