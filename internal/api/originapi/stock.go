package originapi

// StockName is the name to look up for the stock.List that tablets' stocks follow. It works as ListName does.
const StockName = ".."
