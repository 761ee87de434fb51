# Prometheus rules for a tenant's servers. cobalt.md shows the scrape job "regioncheck-fleet".
groups:
  - name: regioncheck-fleet
    rules:
      - alert: ServerOutsideItsCountry
        expr: regioncheck_fleet_server_flagged{state="outside"} == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.server }} at {{ $labels.site }} was proven outside {{ $labels.region }}, and has not been confirmed since."
      - alert: ServerNotAtItsSite
        expr: regioncheck_fleet_server_flagged{cause="not_at_site"} == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.server }} is proven not to be at {{ $labels.site }}."
      - alert: KeyInTwoPlaces
        expr: regioncheck_fleet_server_flagged{cause="two_places"} == 1
        labels: {severity: page}
        annotations:
          summary: "The key of {{ $labels.server }} answers from two places, so it has been copied."
      - alert: SitesShareAnAddress
        expr: count by (tenant, region, site) (regioncheck_fleet_server_flagged{cause="shared_address"}) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} servers at {{ $labels.site }} answer from the same address as servers at a distant site."
      - alert: ServersUnconfirmed
        expr: regioncheck_fleet_servers{state="unconfirmed"} > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} servers at {{ $labels.site }} are not confirmed in {{ $labels.region }}. See regioncheck fleet status --flagged."
      - alert: ServersSilent
        expr: count by (tenant, region, site) (regioncheck_fleet_server_flagged{state="silent"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} servers at {{ $labels.site }} have no verdict. Their agents, the network or the service may be the cause."
      - alert: ServersUnprovableAtAProvableSite
        expr: |
          regioncheck_fleet_servers{state="unprovable"} > 0
            and ignoring (state) regioncheck_fleet_servers{state="unprovable"} * 20 < ignoring (state) regioncheck_fleet_servers{state="confirmed"}
        for: 6h
        labels: {severity: info}
        annotations:
          summary: "Nearly all of {{ $labels.site }} is confirmed, but {{ $value }} servers there are not."
      - alert: RegioncheckOutage
        expr: regioncheck_fleet_service_outage == 1 or up{job="regioncheck-fleet"} == 0
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "The service is not checking servers. That says nothing about where they are."
