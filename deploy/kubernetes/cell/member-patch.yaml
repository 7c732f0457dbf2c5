# Points the cell's members at its coordinators. The patch's target overrides this name.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: member
spec:
  template:
    spec:
      containers:
        - name: tandem
          env:
            - name: TANDEM_CELL
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['tandem/cell']"}}
            - name: SET_NAME
              value: coordinator-cell-$(TANDEM_CELL)
            - name: TANDEM_ETCD_ENDPOINTS
              value: $(SET_NAME)-0.coordinator,$(SET_NAME)-1.coordinator,$(SET_NAME)-2.coordinator
