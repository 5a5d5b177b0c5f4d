package control

import "velmora.example/roadside.git/internal/model/stock"

// StockList gives the order in which tablets are to stock chunks, or nil if none has room.
func (p *Plane) StockList() *stock.List { return p.Stock }

// relist follows a change of the catalogue.
func (p *Plane) relist() error {
	if p.Stock == nil {
		return nil
	}
	in, err := p.input()
	if err != nil {
		return err
	}
	list, err := in.StockList(p.Stock)
	if err == nil {
		p.Stock = list
	}
	return err
}
