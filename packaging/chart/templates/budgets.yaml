{{- range list "ledger" "coordinator" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $.Release.Name }}-{{ . }}}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/instance: {{ quote $.Release.Name }}, app.kubernetes.io/component: {{ . }}}
{{- end }}
